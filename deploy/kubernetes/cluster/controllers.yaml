# Six controllers, two in each zone. The sets of the second and third zone inherit from the first.
apiVersion: v1
kind: List
items:
  - apiVersion: v1
    kind: Service
    metadata: {name: controllers, namespace: syncset}
    spec:
      clusterIP: None
      # Other processes must reach a pod by name before it can become ready.
      publishNotReadyAddresses: true
      selector: {role: controller}
      ports:
        - {name: control, port: 9400, targetPort: control}

  # An election needs four of the six, so an eviction leaves room for one more failure.
  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata: {name: controllers, namespace: syncset}
    spec:
      maxUnavailable: 1
      selector: {matchLabels: {role: controller}}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: controller-a, namespace: syncset}
    spec: &set
      # A change also needs settings.yaml, and `syncset add-controller` or `remove-controller`.
      replicas: 2
      serviceName: controllers
      podManagementPolicy: Parallel
      # A rolling update ignores the disruption budget, and would restart a pod in every zone at once.
      updateStrategy: {type: OnDelete}
      selector:
        matchLabels: &labels-a {role: controller, zone: zone-a}
      template:
        metadata: {labels: *labels-a}
        spec: &pod
          nodeSelector: {topology.kubernetes.io/zone: zone-a}
          topologySpreadConstraints:
            - topologyKey: kubernetes.io/hostname
              maxSkew: 1
              whenUnsatisfiable: ScheduleAnyway
              labelSelector: {matchLabels: {role: controller}}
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
            - name: controller
              image: syncset:0.6.0
              args:
                - controller
                - --name=$(POD_NAME)
                - --rack=$(ZONE)
                - --listen=0.0.0.0:9400
                - --advertise=$(POD_NAME).controllers.syncset.svc:9400
                - --data-dir=/var/lib/syncset/controller
                - --tls-dir=/etc/syncset/tls
                # Moving a pod and its volume to another host takes longer than the default of a minute.
                - --rebuild-delay=10m
                - --log-format=json
              env:
                - name: POD_NAME
                  valueFrom: {fieldRef: {fieldPath: metadata.name}}
                - name: ZONE
                  valueFrom: {fieldRef: {fieldPath: "metadata.labels['zone']"}}
              ports:
                - {name: control, containerPort: 9400}
              # A controller has no HTTP port, and an open port does not show that it votes. The delay gives it
              # time to rejoin before the next eviction. It needs no liveness probe, because it exits after a disk error.
              readinessProbe:
                tcpSocket: {port: control}
                initialDelaySeconds: 45
              resources:
                requests: {cpu: "1", memory: 2Gi}
                limits: {memory: 2Gi}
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
            resources: {requests: {storage: 20Gi}}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: controller-b, namespace: syncset}
    spec:
      <<: *set
      selector:
        matchLabels: &labels-b {role: controller, zone: zone-b}
      template:
        metadata: {labels: *labels-b}
        spec:
          <<: *pod
          nodeSelector: {topology.kubernetes.io/zone: zone-b}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: controller-c, namespace: syncset}
    spec:
      <<: *set
      selector:
        matchLabels: &labels-c {role: controller, zone: zone-c}
      template:
        metadata: {labels: *labels-c}
        spec:
          <<: *pod
          nodeSelector: {topology.kubernetes.io/zone: zone-c}
