#!/usr/bin/env python3
"""Reaches a host's admin port, with the operator's certificate if the cluster file that CLUSTER names has certificates.

admin.py ADDRESS PATH   prints the answer
"""
import functools
import http.client
import json
import os
import pathlib
import ssl
import sys


@functools.cache
def credential():
    cluster = pathlib.Path(os.environ.get("CLUSTER", ""))
    if not cluster.is_file() or not (certs := json.loads(cluster.read_text()).get("certs")):
        return None
    folder, context = cluster.parent / certs / "operator", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(folder / "ca.crt")
    context.load_cert_chain(folder / "tls.crt", folder / "tls.key")
    return context


def connect(address, timeout=None):
    if context := credential():
        return http.client.HTTPSConnection(address, timeout=timeout, context=context)
    return http.client.HTTPConnection(address, timeout=timeout)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    admin = connect(sys.argv[1], 60)
    admin.request("GET", sys.argv[2])
    if (answer := admin.getresponse()).status != http.HTTPStatus.OK:
        sys.exit(f"{sys.argv[1]}{sys.argv[2]}: {answer.status} {answer.read().decode()}")
    sys.stdout.buffer.write(answer.read())
