# Built from deploy/Dockerfile.
image: ""

# A Secret with tls.crt, tls.key (PKCS#8) and ca.crt, which signs the brokers' certificates. A renewal needs no restart.
tlsSecret: ""

# An RE2 pattern for the subjects of the brokers' certificates.
clientSubjects: ""

service:
  type: LoadBalancer
  annotations: {}

resources:
  requests: {cpu: "1", memory: 512Mi}
  limits: {memory: 512Mi}

imagePullSecrets: []
nodeSelector: {}
tolerations: []
