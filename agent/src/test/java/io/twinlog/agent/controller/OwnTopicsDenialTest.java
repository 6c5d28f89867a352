package io.twinlog.agent.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.metadata.AccessControlEntryRecord;
import org.apache.kafka.common.metadata.RemoveAccessControlEntryRecord;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.junit.jupiter.api.Test;

class OwnTopicsDenialTest {
    private static final List<String> TOPICS = List.of("pay", "__twinlog_quarantine");
    private static final Uuid ID = new Uuid(1, 1);
    private static final StandardAcl GRANT = new StandardAcl(
            ResourceType.TOPIC, "*", PatternType.LITERAL, "User:etl", "*", AclOperation.READ, AclPermissionType.ALLOW);

    @Test
    void aNewLinkTakesTheDenialAwayUnlessItIsTheOperators() {
        var added = (AccessControlEntryRecord)
                OwnTopicsDenial.change(false, false, TOPICS, Map.of(ID, GRANT)).orElseThrow();
        StandardAcl denial = StandardAcl.fromRecord(added);

        assertThat(OwnTopicsDenial.change(false, false, TOPICS, Map.of(ID, GRANT, added.id(), denial)))
                .isEmpty();
        assertThat(OwnTopicsDenial.change(true, false, TOPICS, Map.of(ID, GRANT, added.id(), denial)))
                .contains(new RemoveAccessControlEntryRecord().setId(added.id()));
        assertThat(OwnTopicsDenial.change(true, false, TOPICS, Map.of(ID, GRANT, new Uuid(2, 2), denial)))
                .isEmpty();
    }

    @Test
    void whereNamesWithoutAclsAreClosedTheDenialPrecedesAnyGrant() {
        assertThat(OwnTopicsDenial.change(false, true, TOPICS, Map.of()))
                .containsInstanceOf(AccessControlEntryRecord.class);
        assertThat(OwnTopicsDenial.change(true, true, TOPICS, Map.of())).isEmpty();
        assertThat(OwnTopicsDenial.change(false, true, List.of("pay"), Map.of()))
                .isEmpty();
    }

    /** Expected to fail; journal/bugs/wide-acls-reach.md says why. */
    @Test
    void knownIssueAClusterWhoseNamesWithoutAclsAreOpenGetsNoDenial() {
        assertThat(OwnTopicsDenial.change(false, false, TOPICS, Map.of())).isEmpty();
    }
}
