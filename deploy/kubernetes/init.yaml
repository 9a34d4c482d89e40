# Creates the cluster. This file is outside cluster/, so that a later `kubectl apply` cannot create
# an empty cluster on controllers that have lost their volumes.
apiVersion: batch/v1
kind: Job
metadata: {name: init, namespace: syncset}
spec:
  # A second attempt would succeed without setting the password if the first had failed after creating the cluster.
  backoffLimit: 0
  template:
    metadata:
      labels: {role: init}
    spec:
      restartPolicy: Never
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      automountServiceAccountToken: false
      # The variables that Kubernetes derives from a service's name could be mistaken for SYNCSET_* settings.
      enableServiceLinks: false
      containers:
        - name: init
          image: syncset:0.6.0
          args:
            - init
            - --tls-dir=/etc/syncset/tls
            - --admin-password-file=/etc/syncset/admin/password
            - --timeout=15m
          envFrom:
            - configMapRef: {name: settings}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 256Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/syncset/tls, readOnly: true}
            - {name: admin, mountPath: /etc/syncset/admin, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: syncset-tls, defaultMode: 0440}
        - name: admin
          secret: {secretName: syncset-admin, defaultMode: 0440}
