# How the deployment files were checked

| File in `deploy/` | Checked with | Not run |
|---|---|---|
| `fedlap@.service` | `systemd-analyze verify` of systemd 252. Node directories deployed with a local `rsync`, and run from a `pip` installation | Under systemd, so its sandbox is untested; `useradd`, `systemctl`, `ssh` |
| `compose.yaml` | `docker compose config`, and its `init` command | On a Docker engine |
| `Dockerfile` | A wheel builds from a read-only copy of its build context | The image build |
| `prometheus.yml`, `alerts.yml` | `promtool` 2.42: `check config`, and `test rules tests/operations/alerts_test.yml` | With Alertmanager |
| `load-balancer.conf`, `nginx.conf` | The tests run jobs through both on nginx 1.22 | With a certificate from a public authority |

Elections and leader failover were tested with etcd 3.4.16, 3.4.23 (Debian 12), 3.5.16 (Debian 13) and 3.5.30.

Issuing 20,000 profiles with their key-holder credentials took about 7 s of one x86 core (`seq -f phone-%g 20000 > devices.txt`).
