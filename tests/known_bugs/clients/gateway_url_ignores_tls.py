"""O7, G21: the URL that `up` and `status --json` print must reach the gateway. With `control`, the gateway has no TLS."""

import os
import ssl
import subprocess
import sys
import urllib.error
import urllib.request

from harness import Cluster, check_condition, run_main


def main():
    cluster = Cluster("--stations", 7, "--sensors", 1)
    directory, handlers = (
        os.path.join(cluster.deployment, "gateway"),
        [urllib.request.ProxyHandler({})],
    )
    if "control" not in sys.argv:
        os.makedirs(directory, exist_ok=True)
        subprocess.run(
            "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out chain.pem -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1 && chmod 600 key.pem",
            shell=True,
            cwd=directory,
            check=True,
            capture_output=True,
        )
        with open(os.path.join(directory, "gateway.toml"), "w") as settings:
            settings.write('tls_certificate = "chain.pem"\ntls_key = "key.pem"\n')
        handlers.append(
            urllib.request.HTTPSHandler(
                context=ssl.create_default_context(cafile=os.path.join(directory, "chain.pem"))
            )
        )
    cluster.start_stations()
    url = cluster.get_status()["gateway_url"]
    try:
        outcome = (
            urllib.request.build_opener(*handlers)
            .open(url.rstrip("/") + "/healthz", timeout=10)
            .status
        )
    except Exception as error:
        outcome = repr(error)[:100]
    check_condition(outcome == 200, f"{url}/healthz gives {outcome}")


run_main(main)
