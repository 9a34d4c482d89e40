# Variables for the nodes, the gateways and the init job. Each must be a flag of all three commands.
apiVersion: v1
kind: ConfigMap
metadata: {name: settings, namespace: syncset}
data:
  SYNCSET_CONTROLLERS: "controller-a-0.controllers.syncset.svc:9400,\
    controller-a-1.controllers.syncset.svc:9400,\
    controller-b-0.controllers.syncset.svc:9400,\
    controller-b-1.controllers.syncset.svc:9400,\
    controller-c-0.controllers.syncset.svc:9400,\
    controller-c-1.controllers.syncset.svc:9400"
  SYNCSET_LOG_FORMAT: json
