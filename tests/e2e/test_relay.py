"""The relay that other tests put between two nodes."""

import socket

from relay import Relay


def test_a_client_that_comes_before_the_server_listens_can_try_again():
    with socket.socket() as server:
        server.settimeout(30)
        server.bind(("127.0.0.1", 0))
        with Relay("{}:{}".format(*server.getsockname())) as relay:
            with socket.create_connection(relay.address.split(":"), 30) as early:
                assert early.recv(1) == b""
            server.listen()
            with socket.create_connection(relay.address.split(":"), 30) as client, server.accept()[0] as end:
                end.sendall(b"x")
                assert client.recv(1) == b"x"
