apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  witness.properties: |
    ssl.keystore.type=PEM
    ssl.keystore.location=/etc/twinlog/tls/tls.crt
    ssl.key.location=/etc/twinlog/tls/tls.key
    ssl.truststore.type=PEM
    ssl.truststore.location=/etc/twinlog/tls/ca.crt
    client.subjects={{ .Values.clientSubjects | replace "\\" "\\\\" }}
