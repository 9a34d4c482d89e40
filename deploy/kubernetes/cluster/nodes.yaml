# The storage nodes, with one stateful set for each zone. The sets of the second and third zone inherit from the first.
apiVersion: v1
kind: List
items:
  - apiVersion: v1
    kind: Service
    metadata: {name: nodes, namespace: syncset}
    spec:
      clusterIP: None
      # Other processes must reach a pod by name before it can become ready.
      publishNotReadyAddresses: true
      selector: {role: node}
      ports:
        - {name: https, port: 9200, targetPort: https}
        - {name: transport, port: 9300, targetPort: transport}

  # Operators use this service, because gateways refuse changes to users and nodes.
  - apiVersion: v1
    kind: Service
    metadata: {name: admin, namespace: syncset}
    spec:
      selector: {role: node}
      ports:
        - {name: https, port: 9200, targetPort: https}

  # One budget covers all zones. A budget for each zone would allow the eviction of all three copies of a shard.
  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata: {name: nodes, namespace: syncset}
    spec:
      maxUnavailable: 1
      selector: {matchLabels: {role: node}}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: node-a, namespace: syncset}
    spec: &set
      # Nodes in each zone. Drain a node before you lower this.
      replicas: 2
      serviceName: nodes
      podManagementPolicy: Parallel
      # A rolling update ignores the disruption budget, and would restart a pod in every zone at once.
      updateStrategy: {type: OnDelete}
      selector:
        matchLabels: &labels-a {role: node, zone: zone-a}
      template:
        metadata: {labels: *labels-a}
        spec: &pod
          nodeSelector: {topology.kubernetes.io/zone: zone-a}
          topologySpreadConstraints:
            - topologyKey: kubernetes.io/hostname
              maxSkew: 1
              whenUnsatisfiable: ScheduleAnyway
              labelSelector: {matchLabels: {role: node}}
          # After SIGTERM, a node takes up to 10 s for its requests and 10 s to hand off its primaries, and then closes its storage.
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
            - name: node
              image: syncset:0.6.0
              args:
                - node
                - --name=$(POD_NAME)
                - --rack=$(ZONE)
                - --http-listen=0.0.0.0:9200
                - --http-advertise=https://$(POD_NAME).nodes.syncset.svc:9200
                - --transport-listen=0.0.0.0:9300
                - --transport-advertise=$(POD_NAME).nodes.syncset.svc:9300
                - --data-dir=/var/lib/syncset/node
                - --tls-dir=/etc/syncset/tls
              envFrom:
                - configMapRef: {name: settings}
              env:
                - name: POD_NAME
                  valueFrom: {fieldRef: {fieldPath: metadata.name}}
                - name: ZONE
                  valueFrom: {fieldRef: {fieldPath: "metadata.labels['zone']"}}
              ports:
                - {name: https, containerPort: 9200}
                - {name: transport, containerPort: 9300}
              # The port is closed until the node has read its log. This allows 30 minutes for that.
              startupProbe:
                httpGet: {path: /_syncset/live, port: https, scheme: HTTPS}
                timeoutSeconds: 5
                periodSeconds: 5
                failureThreshold: 360
              # Failover does not wait for this probe, so it tolerates two minutes of overload.
              livenessProbe:
                httpGet: {path: /_syncset/live, port: https, scheme: HTTPS}
                timeoutSeconds: 10
                periodSeconds: 15
                failureThreshold: 8
              # /_syncset/ready would allow the next eviction while this node's copies are still catching up.
              readinessProbe:
                httpGet: {path: /_syncset/in_sync, port: https, scheme: HTTPS}
                timeoutSeconds: 5
                periodSeconds: 5
                successThreshold: 2
              # The default --memory-budget follows the volume's size, up to half of this limit; the rest is page cache.
              # There is no CPU limit, because a throttled node misses heartbeats and is declared down.
              resources:
                requests: {cpu: "4", memory: 16Gi}
                limits: {memory: 16Gi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: data, mountPath: /var/lib/syncset}
                - {name: tls, mountPath: /etc/syncset/tls, readOnly: true}
          volumes:
            - name: tls
              secret: {secretName: syncset-tls, defaultMode: 0440}
      volumeClaimTemplates:
        - metadata: {name: data}
          spec:
            accessModes: [ReadWriteOnce]
            resources: {requests: {storage: 500Gi}}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: node-b, namespace: syncset}
    spec:
      <<: *set
      selector:
        matchLabels: &labels-b {role: node, zone: zone-b}
      template:
        metadata: {labels: *labels-b}
        spec:
          <<: *pod
          nodeSelector: {topology.kubernetes.io/zone: zone-b}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: node-c, namespace: syncset}
    spec:
      <<: *set
      selector:
        matchLabels: &labels-c {role: node, zone: zone-c}
      template:
        metadata: {labels: *labels-c}
        spec:
          <<: *pod
          nodeSelector: {topology.kubernetes.io/zone: zone-c}
