# Traefik in front of Tidewater: the static half. See docs/deploying.md.
global:
  checkNewVersion: false
  sendAnonymousUsage: false
entryPoints:
  clients:
    address: 10.0.0.100:2379
providers:
  file:
    filename: /etc/tidewater/traefik-routes.yml
