apiVersion: v2
name: attest
description: Workers of attest's payments job
version: 0.4.1
kubeVersion: ">=1.29.0-0"
