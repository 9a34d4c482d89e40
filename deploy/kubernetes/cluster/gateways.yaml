# Gateways for the applications, which connect to https://gateway.syncset.svc:9200.
apiVersion: v1
kind: List
items:
  - apiVersion: v1
    kind: Service
    metadata: {name: gateway, namespace: syncset}
    spec:
      selector: {role: gateway}
      ports:
        - {name: https, port: 9200, targetPort: https}

  # An eviction leaves gateways in two zones.
  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata: {name: gateways, namespace: syncset}
    spec:
      maxUnavailable: 1
      selector: {matchLabels: {role: gateway}}

  - apiVersion: apps/v1
    kind: Deployment
    metadata: {name: gateway, namespace: syncset}
    spec:
      replicas: 3
      strategy:
        rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
      selector:
        matchLabels: {role: gateway}
      template:
        metadata:
          labels: {role: gateway}
        spec:
          topologySpreadConstraints:
            - topologyKey: topology.kubernetes.io/zone
              maxSkew: 1
              whenUnsatisfiable: ScheduleAnyway
              labelSelector: {matchLabels: {role: gateway}}
          terminationGracePeriodSeconds: 60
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
            - name: gateway
              image: syncset:0.6.0
              args:
                - gateway
                - --http-listen=0.0.0.0:9200
                - --tls-dir=/etc/syncset/gateway-tls
                - --memory-budget=1GiB
              envFrom:
                - configMapRef: {name: settings}
              ports:
                - {name: https, containerPort: 9200}
              livenessProbe:
                httpGet: {path: /_syncset/live, port: https, scheme: HTTPS}
                timeoutSeconds: 10
                periodSeconds: 15
                failureThreshold: 8
              readinessProbe:
                httpGet: {path: /_syncset/ready, port: https, scheme: HTTPS}
                timeoutSeconds: 5
                periodSeconds: 5
              # Keep serving until the service has stopped sending new connections.
              lifecycle:
                preStop: {sleep: {seconds: 10}}
              # The second GiB is for client connections, which take about 29 KB each.
              resources:
                requests: {cpu: "2", memory: 2Gi}
                limits: {memory: 2Gi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: tls, mountPath: /etc/syncset/gateway-tls, readOnly: true}
          volumes:
            - name: tls
              secret: {secretName: gateway-tls, defaultMode: 0440}
