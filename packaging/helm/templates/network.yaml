apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  selector: { app: {{ .Release.Name | quote }} }
  ports:
    - { name: http, port: 9404 }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
spec:
  podSelector:
    matchLabels: { app: {{ .Release.Name | quote }} }
  policyTypes: [Ingress]
  ingress:
    # The workers of one application can belong to several releases.
    - ports: [{ port: peer }]
      from:
        - podSelector:
            matchLabels: { application: {{ .Values.applicationId | quote }} }
    - ports: [{ port: http }]
      from:
        - namespaceSelector:
            matchLabels:
              kubernetes.io/metadata.name: {{ .Values.monitoring.namespace | default .Release.Namespace | quote }}
