# /etc/syncset/node.yaml. The keys are the flags of `syncset node`.
name: node1
rack: rack1
controllers:
  - controller1.db.example.net:9400
  - controller2.db.example.net:9400
  - controller3.db.example.net:9400
  - controller4.db.example.net:9400
  - controller5.db.example.net:9400
  - controller6.db.example.net:9400
http-listen: 0.0.0.0:9200
http-advertise: https://node1.db.example.net:9200
transport-listen: 0.0.0.0:9300
transport-advertise: node1.db.example.net:9300
tls-dir: /etc/syncset/tls
# The default follows the disk's size, up to half of the machine's memory. Set it if the node shares the machine.
# memory-budget: 8GiB
log-format: json
