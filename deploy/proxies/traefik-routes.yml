# Traefik in front of Tidewater: the dynamic half. See docs/deploying.md.
#
# TLS passes through to the nodes. An HTTP router would not tell a silent client that its stream had
# ended, so a watch would stop for good when its node restarted.
tcp:
  routers:
    tidewater:
      rule: HostSNI(`*`)
      service: tidewater
  services:
    tidewater:
      loadBalancer:
        healthCheck:
          interval: 1s
          timeout: 900ms
        servers:
          - address: 10.0.0.1:2379
          - address: 10.0.0.2:2379
          - address: 10.0.0.3:2379
