"""Logins for a secured sandbox, in librdkafka's terms."""

import json
import subprocess

from confluent_kafka import KafkaException
from confluent_kafka.admin import (
    AclBinding,
    AclBindingFilter,
    AclOperation,
    AclPermissionType,
    AdminClient,
    ResourcePatternType,
    ResourceType,
    ScramCredentialInfo,
    ScramMechanism,
    UserScramCredentialDeletion,
    UserScramCredentialUpsertion,
)

from lib import QUIET, attempt


class Keys:
    def __init__(self, p):
        self.p, self.dir = p, f"{p.folder}/security"
        self.operator = ("--command-config", f"{self.dir}/operator.properties")
        self.secret = dict(
            line.strip().split("=", 1) for line in open(f"{self.dir}/east-super-user.properties") if "=" in line
        )["ssl.keystore.password"]
        with open(f"{self.dir}/clusters.pem", "w") as pem:
            subprocess.run(
                ["keytool", "-list", "-rfc", "-keystore", f"{self.dir}/clusters.trust.p12", "-storepass", self.secret],
                stdout=pem,
                check=True,
            )
        self.root = {name: self.super_user(name) for name in ("east", "west")}

    def super_user(self, name):
        port = self.p.layout["clusters"][name]["brokers"][0]["ports"]["INTERNAL"]
        return AdminClient(
            {
                "bootstrap.servers": f"127.0.0.1:{port}",
                "security.protocol": "SSL",
                "ssl.ca.location": f"{self.dir}/clusters.pem",
                "ssl.keystore.location": f"{self.dir}/{name}.key.p12",
                "ssl.keystore.password": self.secret,
                **QUIET,
            }
        )

    def login(self, user, password):
        return {
            "security.protocol": "SASL_SSL",
            "sasl.mechanism": "SCRAM-SHA-512",
            "sasl.username": user,
            "sasl.password": password,
            "ssl.ca.location": f"{self.dir}/clusters.pem",
            **QUIET,
        }

    def sandbox_login(self, user):
        jaas = next(line for line in open(f"{self.dir}/{user}.properties") if "jaas" in line)
        return self.login(user, jaas.split('"')[3])

    def operators_login(self):
        return self.sandbox_login("operator")

    def set_password(self, cluster, user, password):
        change = UserScramCredentialUpsertion(
            user, ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), password.encode()
        )
        self.root[cluster].alter_user_scram_credentials([change])[user].result(30)

    def delete_user(self, cluster, user):
        self.root[cluster].alter_user_scram_credentials(
            [UserScramCredentialDeletion(user, ScramMechanism.SCRAM_SHA_512)]
        )[user].result(30)

    def logs_in(self, cluster, user, password):
        try:
            AdminClient(
                {"bootstrap.servers": self.p.layout["clusters"][cluster]["direct"], **self.login(user, password)}
            ).list_topics(timeout=2.5)
            return True
        except KafkaException:
            return False

    def grant(self, cluster, user, kind, name, operation="ALL", pattern="LITERAL", permission="ALLOW"):
        binding = AclBinding(
            ResourceType[kind],
            name,
            ResourcePatternType[pattern],
            f"User:{user}",
            "*",
            AclOperation[operation],
            AclPermissionType[permission],
        )
        self.root[cluster].create_acls([binding])[binding].result(30)

    def of(self, user):
        return AclBindingFilter(
            ResourceType.ANY,
            None,
            ResourcePatternType.ANY,
            f"User:{user}",
            None,
            AclOperation.ANY,
            AclPermissionType.ANY,
        )

    def grants(self, cluster, user):
        return sorted(
            f"{b.permission_type.name} {b.operation.name} {b.restype.name} {b.name}"
            for b in self.root[cluster].describe_acls(self.of(user)).result(30)
        )

    def revoke(self, cluster, user):
        for done in self.root[cluster].delete_acls([self.of(user)]).values():
            done.result(30)

    def link(self, name, writer, standby, *more):
        w, s = (self.p.layout["clusters"][c] for c in (writer, standby))
        return attempt(
            "link",
            "create",
            "--link",
            name,
            "--bootstrap-server",
            w["direct"],
            "--writer",
            w["peer"],
            "--standby",
            s["peer"],
            "--witness",
            w["witness_url"],
            "--standby-witness",
            s["witness_url"],
            "--topics",
            f"{name}\\..*",
            "--groups",
            f"{name}\\..*",
            "--exclude-principals",
            "operator|monitor|application",
            *more,
            *self.operator,
        )

    def problems(self, cluster, link):
        done = attempt(
            "check",
            "--link",
            link,
            "--bootstrap-server",
            self.p.layout["clusters"][cluster]["direct"],
            "--json",
            *self.operator,
        )
        return done.returncode, [e["code"] for e in json.loads(done.stdout).get("problems", [])]
