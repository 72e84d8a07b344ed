#!/usr/bin/env bash
# Makes a new FOLDER with two authorities, root's certificate, and in secret/ what the members and edges mount.
set -euo pipefail
umask 077
mkdir "${1:?usage: make-certificates.sh FOLDER}" "$1/secret"
cd "$1"

certify() { # NAME DAYS [MORE OPTIONS]
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days "$2" \
    -subj "/CN=$1" -keyout "$1.key" -out "$1.pem" "${@:3}"
}
authority() { # NAME. Python 3.13 trusts no authority that lacks a key usage.
  certify "$1" 3650 -addext keyUsage=critical,keyCertSign,cRLSign
}
issue() { # AUTHORITY NAME [MORE OPTIONS]
  certify "$2" 365 -CA "$1.pem" -CAkey "$1.key" -addext basicConstraints=CA:FALSE "${@:3}"
}
members=$(echo DNS:tidewater-{0..4}.members.tidewater.svc | tr ' ' ,)
authority peer-ca
authority client-ca
edges=edges.tidewater.svc
issue peer-ca peer -addext "subjectAltName=$members,DNS:$edges"
issue client-ca server -addext "subjectAltName=$members,DNS:client.tidewater.svc,DNS:$edges,DNS:*.$edges"
issue client-ca root
mv {peer,server}.{pem,key} secret
cp peer-ca.pem client-ca.pem secret
