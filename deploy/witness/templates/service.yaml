apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  # One pod by name, so that the address can never lead to two witnesses.
  selector:
    statefulset.kubernetes.io/pod-name: {{ .Release.Name }}-0
  ports:
    - {name: witness, port: 9470}
