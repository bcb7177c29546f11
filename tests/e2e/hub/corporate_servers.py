"""A real LDAP directory and a real Kerberos KDC, on loopback."""

import contextlib
import itertools
import socket

from certificates import issue

from lab import ports, wait_for
from lab.daemon import Daemon

BASE = "dc=example,dc=com"
REALM = "EXAMPLE.COM"
SEARCH_PASSWORD = 'a "quoted", #odd \\'


class Server(Daemon):
    _numbers = itertools.count(1)  # A port can be claimed again.

    @classmethod
    @contextlib.contextmanager
    def running_in(cls, site, *arguments):
        with ports.claim() as port:
            server = cls(site, f"{cls.__name__}-{next(cls._numbers)}", port)
            server.port = port
            server.directory.mkdir()
            site.hand_over(server.home)
            server.create(*arguments)
            server.start()
            try:
                yield server
            finally:
                server.kill()

    def start(self):
        def listens():
            self.require_running()
            with socket.socket() as probe:
                return probe.connect_ex((self.host, self.port)) == 0

        super().start()
        wait_for(listens, f"{self.name} to listen")


class Directory(Server):
    """It speaks LDAPS on `port` and STARTTLS on the next, and gives at most 500 entries at a time."""

    def create(self, authority, departments):
        """`departments` has each person's. The password is the name twice."""
        identity = issue(self.site, self.name, authority)
        (self.directory / "slapd.conf").write_text(
            f"""include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
moduleload /usr/lib/ldap/back_mdb
moduleload /usr/lib/ldap/ppolicy
TLSCertificateFile {identity.certificate}
TLSCertificateKeyFile {identity.key}
security tls=1
sizelimit size.soft=500 size.hard=500 size.prtotal=unlimited
database mdb
dbnosync
suffix {BASE}
directory {self.home}
rootdn uid=searcher,{BASE}
access to * by anonymous auth
"""
        )
        entries = [f"dn: {BASE}\nobjectClass: domain\n"]
        for name, department in {**departments, "searcher": "it"}.items():
            password = SEARCH_PASSWORD if name == "searcher" else name * 2
            entries.append(
                f"dn: uid={name},{BASE}\nobjectClass: account\nobjectClass: simpleSecurityObject\n"
                f"ou: {department}\nuserPassword: {password}\n"
            )
        (self.directory / "people.ldif").write_text("\n".join(entries))
        (self.directory / "password").write_text(SEARCH_PASSWORD + "\n")
        self._tool("slapadd", "people.ldif")
        self.settings = {
            "servers": [f"{self.host}:{self.port}"],
            "ca": str(authority.certificate),
            "base": BASE,
            "bind_dn": f"uid=searcher,{BASE}",
            "bind_password_file": str(self.home / "password"),
        }

    def move(self, name, department):
        self.set(name, "ou", department)

    def set(self, name, attribute, value):
        self.stop()
        (self.directory / "move.ldif").write_text(
            f"dn: uid={name},{BASE}\nchangetype: modify\nreplace: {attribute}\n{attribute}: {value}\n"
        )
        self._tool("slapmodify", "move.ldif")
        self.start()

    def command(self):
        urls = f"ldap://{self.host}:{self.port + 1} ldaps://{self.host}:{self.port}"
        return ["/usr/sbin/slapd", "-d", "0", "-f", self.home / "slapd.conf", "-h", urls]

    def _tool(self, name, ldif):
        tool = name.removeprefix("slap")
        self.site.run(["/usr/sbin/slapd", "-T", tool, "-f", self.home / "slapd.conf", "-l", self.home / ldif])


class Kdc(Server):
    """It knows postgres/127.0.0.1 and the people, and each has a keytab of its name."""

    def create(self, people):
        (self.directory / "krb5.conf").write_text(
            f"""[libdefaults]
default_realm = {REALM}
dns_canonicalize_hostname = false
dns_lookup_kdc = false
qualify_shortname = ""
[realms]
{REALM} = {{
  kdc = {self.host}:{self.port}
  kdc_listen = {self.host}:{self.port}
  kdc_tcp_listen = {self.host}:{self.port}
  database_name = {self.home}/principals
  key_stash_file = {self.home}/stash
}}
"""
        )
        self.env = ["env", *(f"{name}={self.home}/krb5.conf" for name in ("KRB5_CONFIG", "KRB5_KDC_PROFILE"))]
        self.site.run([*self.env, "/usr/sbin/kdb5_util", "create", "-s", "-P", "master"])
        for principal in (f"postgres/{self.host}", *people):
            admin = [*self.env, "/usr/sbin/kadmin.local"]
            self.site.run([*admin, "addprinc", "-randkey", principal])
            self.site.run([*admin, "ktadd", "-k", self.home / principal.partition("/")[0], principal])

    def command(self):
        return [*self.env, "/usr/sbin/krb5kdc", "-n"]

    def run_as(self, person, command):
        env = [*self.env, f"KRB5CCNAME={self.home / person}.tickets"]
        self.site.run([*env, "kinit", "-k", "-t", self.home / person, person])
        return self.site.run([*env, *command], check=False)
