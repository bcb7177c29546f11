"""`pgdiode status` tries each balancer that it recommends."""

import json

from lab import wait_for
from lab.front import Balancer, sql_port
from lab.plant import PATIENCE


def test_a_frozen_or_dead_balancer_is_a_problem_and_is_not_recommended(start_lab):
    lab = start_lab(receivers=1)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    file = lab.site.home / "fleet.toml"

    def seen():
        done = lab.site.run([lab.site.program("pgdiode"), "status", "--json", "--config", file], check=False)
        (summary,) = json.loads(done.stdout)["historians"]
        return (
            done.returncode,
            [each["nodes"] for each in summary["problems"]],
            summary["readers"]["addresses"],
        )

    with Balancer(h) as balancer:
        address = f"127.0.0.1:{balancer.ordinary.number}"
        file.write_text(
            f'[[historian]]\nname = "{h.name}"\nmirrors = ["127.0.0.1:{mirror.status_port}"]\n'
            f'balancers = ["{address}"]\n'
        )
        sound, failed = (0, [], [address]), (3, [[f"balancer {address}"]], [f"127.0.0.1:{sql_port(mirror)}"])
        wait_for(lambda: seen() == sound, "a live site", PATIENCE)
        with balancer.frozen():
            wait_for(lambda: seen() == failed, "the frozen balancer to show", PATIENCE)
        wait_for(lambda: seen() == sound, "the problem to end", PATIENCE)
        balancer.stop()
        wait_for(lambda: seen() == failed, "the dead balancer to show", PATIENCE)
