package io.github.epochkv;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BarriersTest {
    private final Barriers barriers = new Barriers();

    @Test
    void callWaitsOnlyForTheBarriersAtItsStart() {
        Barriers.Barrier first = barriers.add(List.of("a/1"));
        Barriers.Barrier second = barriers.add(List.of("a/1", "a/1", "b"));
        long startSequence = barriers.getLastSequence();
        barriers.add(List.of("a/0", "a/1"));
        barriers.remove(second);
        assertBlocked(true, startSequence);
        barriers.remove(first);
        assertBlocked(false, startSequence);
        assertBlocked(true, barriers.getLastSequence());
    }

    private void assertBlocked(boolean expected, long startSequence) {
        Stream.of(new Request(Operation.GET, "a/1"), new Request(Operation.LIST, "a/"))
                .forEach(request -> assertEquals(expected, barriers.isBlocked(request, startSequence), request.toString()));
    }
}
