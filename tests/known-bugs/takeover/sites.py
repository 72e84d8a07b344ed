"""What the takeover scripts share: replicas, the command, and a site behind a link that can be cut."""

import json

import rig


def replica(number, source, *flags):
    node = rig.Node(number, flags=flags)
    node.source = source
    return node


def command(survivors, *flags):
    urls = ",".join(it.peer_url for it in survivors)
    if not {"--rehearsal", "--no-rehearsal"} & set(flags):
        flags = ("--no-rehearsal", *flags)
    return [rig.TIDEWATER, "takeover", "--json", "--survivors", urls, *map(str, flags)]


def try_takeover(survivors, *flags):
    """What the command printed, or None and its complaint."""
    done = rig.run(*command(survivors, *flags), check=False)
    return (json.loads(done.stdout), "") if done.returncode == 0 else (None, done.stderr.strip())


def takeover(survivors, *flags):
    plan, complaint = try_takeover(survivors, *flags)
    assert plan, complaint
    return plan
