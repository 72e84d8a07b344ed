"""Reads the pages that a node serves over plain HTTP."""

import http.client
import urllib.request


def fetch(url: str) -> str | None:
    """Returns the page, or None if the node gives none within a second."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=1) as response:
            return str(response.read().decode())
    except (OSError, http.client.HTTPException):
        return None


def parse_metrics(page: str) -> dict[str, float]:
    """Returns each series' value, without the buckets of histograms."""
    pairs = (line.rpartition(" ") for line in page.splitlines() if not line.startswith("#"))
    return {series: float(value) for series, _, value in pairs if "_bucket{" not in series}
