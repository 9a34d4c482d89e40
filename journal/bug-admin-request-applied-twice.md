# One administrative request is applied twice

**Found by** a model-run test of the core, on `99148f8`.

**Trigger:** A client sends one `PUT /_index_template/scans` to a gateway, whose link from the controllers drops large packets. The change commits, and its reply is lost. Another client reads the template, deletes it (200) and reads 404. After 1,100 cluster settings changes, the link heals.

**Effect:** The gateway's internal retry stores the deleted template again, here with `retention: 10s`. The single `PUT` gets 200.

**Cause (from reading):** `applyAdminOnce` (`internal/core/cluster/admin.go`) remembers only the last 1,024 request ids, and executes any other id. `askLeader` (`internal/controller/client/admin.go`) resends until the timeout. Unlike document writes, a retry carries nothing that shows whether that memory is complete.

**Repeated:** 3 of 3. **Control:** the same lost reply with 900 other changes, 0 of 2.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/core/admin-request-applied-twice/repro.py` is expected to fail.
