apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {app: {{ .Release.Name | quote }}}
  ports:
    - {name: clients, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
spec:
  clusterIP: None
  # A node becomes ready only by reaching its peers, and they must reach it.
  publishNotReadyAddresses: true
  selector: {app: {{ .Release.Name | quote }}}
  ports:
    - {name: admin, port: 7401}
    - {name: peers, port: 7402}
