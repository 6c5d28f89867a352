# Not a Deployment, whose rolling update would run two.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  replicas: 1
  serviceName: {{ .Release.Name }}
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: twinlog-witness
      app.kubernetes.io/instance: {{ .Release.Name }}
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: witness
          image: {{ quote .Values.image }}
          command:
            - sh
            - -c
            - |
              [ "$POD" = {{ .Release.Name }}-0 ] || { echo "A witness must run once; scale it back to 1." >&2; exit 1; }
              exec twinlog witness --listen 0.0.0.0:9470 --config /etc/twinlog/settings/witness.properties
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: witness, containerPort: 9470}
          # No later probe: a slow witness that is restarted or taken out of its Service forgets or stops its leases.
          startupProbe:
            tcpSocket: {port: witness}
            periodSeconds: 1
            failureThreshold: 60
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/twinlog/settings}
            - {name: tls, mountPath: /etc/twinlog/tls}
      volumes:
        - name: settings
          configMap:
            name: {{ .Release.Name }}
        - name: tls
          secret:
            secretName: {{ quote .Values.tlsSecret }}
