# /etc/syncset/controller.yaml. The keys are the flags of `syncset controller`.
name: controller1
rack: rack1
listen: 0.0.0.0:9400
advertise: controller1.db.example.net:9400
tls-dir: /etc/syncset/tls
log-format: json
