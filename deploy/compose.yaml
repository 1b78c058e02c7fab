# Three coordinators, two aggregators and three key holders on one Compose network. From this directory:
#   export FEDLAP_USER=$(id -u):$(id -g)
#   docker compose run --build --rm cli cluster init \
#     --coordinators coordinator-1,coordinator-2,coordinator-3 --aggregators aggregator-1,aggregator-2 \
#     --key-holders key-holder-1,key-holder-2,key-holder-3 --operator-holds-keys
#   docker compose up --wait
#   docker compose run --rm cli cluster status
# The nodes advertise their service names, so clients must join the network `fedlap_default`.
# Whoever controls this host controls both sides of secure aggregation; docs/privacy.md separates them.
name: fedlap

x-image: &image
  image: fedlap
  pull_policy: never
  user: ${FEDLAP_USER:?set FEDLAP_USER to the UID:GID that owns the cluster directory}
  init: true

x-node: &node
  <<: *image
  restart: unless-stopped
  stop_grace_period: 620s  # An aggregator first waits for the commit of the updates that it holds.
  ulimits:
    nofile: 65536
    # A core dump would keep updates or keys past their round or job.
    core: 0

x-coordinator: &coordinator
  <<: *node
  healthcheck:
    test: curl --fail --silent --cacert /node/ca.pem https://localhost:7400/readyz
    interval: 5s
    start_period: 180s

x-aggregator: &aggregator
  <<: *node
  healthcheck:
    test: curl --fail --silent --cacert /node/ca.pem https://localhost:7430/readyz
    interval: 5s
    start_period: 180s

x-key-holder: &key-holder
  <<: *node
  healthcheck:
    test: curl --fail --silent --cacert /node/ca.pem https://localhost:7420/readyz
    interval: 5s
    start_period: 180s

services:
  cli:
    <<: *image
    build:
      context: ..
      dockerfile: deploy/Dockerfile
    profiles: [cli]
    working_dir: /deploy
    volumes: [.:/deploy]
  coordinator-1:
    <<: *coordinator
    volumes: [./cluster/nodes/coordinator-1:/node]
  coordinator-2:
    <<: *coordinator
    volumes: [./cluster/nodes/coordinator-2:/node]
  coordinator-3:
    <<: *coordinator
    volumes: [./cluster/nodes/coordinator-3:/node]
  aggregator-1:
    <<: *aggregator
    volumes: [./cluster/nodes/aggregator-1:/node]
  aggregator-2:
    <<: *aggregator
    volumes: [./cluster/nodes/aggregator-2:/node]
  issuer:  # docs/enrolment.md: run `cli issuer init issuer`, then `docker compose up issuer`.
    <<: *node
    profiles: [issuer]
    volumes: [./cluster/nodes/issuer:/node]
  key-holder-1:
    <<: *key-holder
    volumes: [./cluster/key-holders/nodes/key-holder-1:/node]
  key-holder-2:
    <<: *key-holder
    volumes: [./cluster/key-holders/nodes/key-holder-2:/node]
  key-holder-3:
    <<: *key-holder
    volumes: [./cluster/key-holders/nodes/key-holder-3:/node]
