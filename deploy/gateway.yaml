# /etc/syncset/gateway.yaml. The keys are the flags of `syncset gateway`.
controllers:
  - controller1.db.example.net:9400
  - controller2.db.example.net:9400
  - controller3.db.example.net:9400
  - controller4.db.example.net:9400
  - controller5.db.example.net:9400
  - controller6.db.example.net:9400
http-listen: 127.0.0.1:9200
# From `syncset certs --gateway --grant write:scans --hosts localhost,127.0.0.1`.
tls-dir: /etc/syncset/gateway-tls
log-format: json
