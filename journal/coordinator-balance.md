# Even marker queues
